# AES-GCM from Intel's IPsec-MB

**Problem.** At 100,000 operations a second, cryptography took 7% of a node's CPU time, and clients pay about as much. Each datagram has its own key, so the key schedule is part of each call.
The rest of the I/O thread's time is in the kernel, and the loop's profile of the receive path is flat: no function of it has 0.5%.

**Choice.** The AVX2 functions of IPsec-MB 1.3, from Debian, linked statically. libsodium and OpenSSL remain for other processors, and for a build without the library. The bytes are the same.

One call with a new key and 68 bytes of header, on one AMD EPYC core, in ns:

| Library | 110 bytes | 1,100 bytes | Cost |
| --- | --- | --- | --- |
| libsodium 1.0.18 | 298 | 797 | |
| IPsec-MB, AVX2 | 192 | 500 to 600 | 270 kB |
| IPsec-MB, through its manager, which chooses VAES | 184 | 246 | 13 MB, and 0.7 ms in each new process. Its VAES functions are not public |
| The same with a stored key schedule | 54 | 111 | A table for 25,000 clients would miss the cache. Not tried for the peers' keys |

**Gain by itself.** `MeasureOpenAndSeal`, alternating: 703, 730 and 711 ns before; 513, 520 and 412 after. That is 0.2 µs an operation on each side, or about 1.5%, which a run of `peak` cannot resolve.

**Two traps.** `aes_gcm_pre_256_avx_gen4` links the code of all processors, 5 MB, so we call its two parts. And each function writes a global error code. Two threads that did nothing else were no
slower (171 to 201 ns), but the linker had put that variable on the cache line of the CPU features, so the choice of the library is stored elsewhere.

**Not tried.** The two HChaCha20 derivations of a request take 80 ns each, and its address token about as much. Only a change of the wire format, or a cache for each client, would remove them.
