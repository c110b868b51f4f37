// Generated code registers its descriptors with libprotobuf when it is loaded, and libprotobuf
// aborts at a duplicate. A process may load libridgeway.so too, which has the same messages. This
// module uses no reflection, so the linker redirects its registrations here. See CMakeLists.txt.

namespace ridgeway::python {

[[gnu::used]] void SkipRegistration(void* runner,
                                    const void* table) asm("__wrap_" REGISTRATION_SYMBOL);

void SkipRegistration(void* /*runner*/, const void* /*table*/) {}

}  // namespace ridgeway::python
