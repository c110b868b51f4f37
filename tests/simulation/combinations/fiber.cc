#include "simulation/combinations/fiber.h"

#include <sys/mman.h>

#include "base/check.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/common_interface_defs.h>
#endif

namespace ridgeway::simulation {
namespace {

constexpr size_t kStackBytes = 1 << 20;
constexpr size_t kGuardBytes = 64 << 10;

thread_local Fiber* resumed_fiber = nullptr;

// AddressSanitizer must know which stack is in use.
#ifdef __SANITIZE_ADDRESS__
void StartSwitch(void** state, const void* stack, size_t stack_bytes) {
  __sanitizer_start_switch_fiber(state, stack, stack_bytes);
}
void FinishSwitch(void* state, const void** old_stack, size_t* old_stack_bytes) {
  __sanitizer_finish_switch_fiber(state, old_stack, old_stack_bytes);
}
#else
void StartSwitch(void**, const void*, size_t) {}
void FinishSwitch(void*, const void**, size_t*) {}
#endif

}  // namespace

Fiber::Fiber(std::function<void()> body)
    : body_(std::move(body)),
      stack_(mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE,
                  MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0)) {
  RIDGEWAY_CHECK(stack_ != MAP_FAILED && mprotect(stack_, kGuardBytes, PROT_NONE) == 0);
  RIDGEWAY_CHECK(getcontext(&context_) == 0);
  context_.uc_stack.ss_sp = stack_;
  context_.uc_stack.ss_size = kStackBytes;
  context_.uc_link = &caller_context_;
  makecontext(&context_, RunBody, 0);
}

Fiber::~Fiber() { munmap(stack_, kStackBytes); }

void Fiber::RunBody() {
  Fiber& fiber = *resumed_fiber;
  FinishSwitch(nullptr, &fiber.caller_stack_, &fiber.caller_stack_bytes_);
  fiber.body_();
  fiber.is_finished_ = true;
  StartSwitch(nullptr, fiber.caller_stack_, fiber.caller_stack_bytes_);
}

void Fiber::Resume() {
  RIDGEWAY_CHECK(!is_finished_ && resumed_fiber == nullptr);
  resumed_fiber = this;
  void* state = nullptr;
  StartSwitch(&state, stack_, kStackBytes);
  swapcontext(&caller_context_, &context_);
  FinishSwitch(state, nullptr, nullptr);
  resumed_fiber = nullptr;
}

void Fiber::Suspend() {
  RIDGEWAY_CHECK(resumed_fiber == this);
  void* state = nullptr;
  StartSwitch(&state, caller_stack_, caller_stack_bytes_);
  swapcontext(&context_, &caller_context_);
  FinishSwitch(state, &caller_stack_, &caller_stack_bytes_);
}

}  // namespace ridgeway::simulation
