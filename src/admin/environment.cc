#include "admin/environment.h"

#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <random>
#include <thread>

namespace ridgeway {
namespace {

constexpr std::array kInterruptSignals = {SIGINT, SIGTERM, SIGHUP};

std::array<struct sigaction, kInterruptSignals.size()> old_actions;
std::atomic<bool> is_interrupted = false;
thread_local Environment* thread_environment = nullptr;

}  // namespace

TimePoint Environment::Now() { return std::chrono::steady_clock::now(); }

void Environment::Sleep(Duration duration) { std::this_thread::sleep_for(duration); }

uint64_t Environment::GenerateRandom() {
  std::random_device entropy;
  return std::uniform_int_distribution<uint64_t>()(entropy);
}

Result<ClientConfig> Environment::LoadConfig(const std::string& path) {
  return LoadClientConfig(path);
}

bool Environment::WriteStandardOutput(std::string_view text) {
  return std::fwrite(text.data(), 1, text.size(), stdout) == text.size();
}

void Environment::WriteStandardError(std::string_view text) {
  std::fwrite(text.data(), 1, text.size(), stderr);
}

// The first stage runs on the calling thread.
void Environment::RunPipeline(const std::vector<std::function<void()>>& stages) {
  const std::vector<std::jthread> threads(stages.begin() + 1, stages.end());
  stages.front()();
}

void Environment::DeferInterrupts() {
  struct sigaction action {};
  action.sa_handler = [](int /*signal_number*/) { is_interrupted = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  for (size_t index = 0; index < kInterruptSignals.size(); ++index) {
    sigaction(kInterruptSignals[index], nullptr, &old_actions[index]);
    // Under nohup, for example, the signal stays ignored.
    if (old_actions[index].sa_handler == SIG_IGN) continue;
    sigaction(kInterruptSignals[index], &action, nullptr);
  }
}

void Environment::RestoreInterrupts() {
  for (size_t index = 0; index < kInterruptSignals.size(); ++index) {
    sigaction(kInterruptSignals[index], &old_actions[index], nullptr);
  }
}

bool Environment::IsInterrupted() { return is_interrupted; }

Environment& GetEnvironment() {
  static Environment operating_system;
  return thread_environment == nullptr ? operating_system : *thread_environment;
}

void SetEnvironment(Environment* environment) { thread_environment = environment; }

}  // namespace ridgeway
