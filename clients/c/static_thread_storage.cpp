// In a library that dlopen has loaded, glibc allocates a thread's variables at their first use, and ends a
// process that lacks the memory. But if anything refers to one by a *descriptor*, all of that library's get a
// place in every thread from its start, provided that some is spare. Unlike the model "initial-exec", this
// never makes dlopen fail.
//
// Nothing calls this code. It refers to a variable of ours, and to one of libstdc++, whose exceptions use
// others: std::__once_call.
#if defined(__x86_64__)
asm(R"(
  .pushsection .tbss, "awT", @nobits
  .zero 1
  .popsection
  .pushsection .text.thread_descriptors, "axR", @progbits
  leaq .tbss@tlsdesc(%rip), %rax
  call *.tbss@tlscall(%rax)
  leaq _ZSt11__once_call@tlsdesc(%rip), %rax
  call *_ZSt11__once_call@tlscall(%rax)
  ret
  .popsection
)");
#endif
