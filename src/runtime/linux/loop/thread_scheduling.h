#pragma once

#include <cstddef>
#include <cstdint>

// Scheduling hints for the calling thread, which the threads that it starts inherit. They need no
// privilege, and a failure leaves the thread as it was.
namespace ridgeway {

// For a thread that runs in short bursts: precise sleeps, and a short time slice, with which it
// preempts other threads when it wakes (Linux 6.12 and later). Its share of the CPU is unchanged.
void PreferLowLatency();

// Of a core that one busy thread of the default priority also uses. The values are nice increments.
enum class CpuShare : uint8_t { kQuarter = 5, kTenth = 10 };

// For long work: it never preempts another thread, and runs in short time slices.
void PreferThroughput(CpuShare share = CpuShare::kTenth);

// For a thread with short jobs that an event loop waits for. Under a real-time policy it would
// otherwise wait until a loop sleeps. Does nothing under another policy.
void PreemptEventLoops();

bool IsRealTimeThread();

// Binds the thread to the core at `core_index` among those that the process may use, modulo their
// count. Threads from StartThread inherit this only on request.
void PinToCore(size_t core_index);

// Gives the thread the cores that the process had before any PinToCore.
void UnpinFromCore();

// Returns how often the calling thread has lost its core while it was runnable.
int64_t GetThreadPreemptionCount();

}  // namespace ridgeway
