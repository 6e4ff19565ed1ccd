# After `dlopen`, glibc could still end a program in the library's own threads

**Left open** in [2014](2014-dlopen-without-memory.md): another thread could take the last memory between the trial and glibc's allocation.

**Fix.** Code that nothing calls refers by TLS descriptors to a variable of ours and to one of libstdc++. The loader then gives both libraries static thread storage, if its reserve for that allows, and no thread allocates any. If not, `dlopen` still succeeds, and 2014 applies.

**Left.** glibc also allocates to register a thread's destructor, after the same kind of trial. The stand-in's own variables are too large for the reserve.

**Test.** `test_after_dlopen_a_thread_needs_no_memory_for_the_librarys_variables`. **Cost.** About 100 bytes of that reserve.
