# The C interface

Go, Rust and Java cannot call a C++ API with `std::string` and `Result`. The C interface wraps the blocking client, in the same library.

| Question | Options | Choice |
| --- | --- | --- |
| Errors | An `errno` and a thread-local message; a returned object | The object. A goroutine can change its thread between two calls, and `outcome_unknown` has no `errno` |
| Results | Accessor functions; structures | Structures that the library allocates, so that they can grow. One foreign call for each field would cost more than a batched lookup |
| Optional fields | Sentinel values; a mask | A mask, since every size and time is valid. An unknown bit is refused, so an older library never ignores a field |
| Listings | An iterator; pages | Pages, which need no handle and resume in any process |

It has no batches or callbacks. Threads of one client share datagrams, and a binding can add them without a break.
