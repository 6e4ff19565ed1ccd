# LAPACK's test matrix generators, sealed into one object with a private copy of the reference BLAS.
# On OpenBLAS their last bits would depend on the CPU and the number of threads (journal/0031).
find_library(TMGLIB_ARCHIVE libtmglib.a REQUIRED)
find_library(REFERENCE_BLAS_ARCHIVE libblas.a REQUIRED
             PATHS /usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/blas NO_DEFAULT_PATH)

set(sealed_tmglib ${CMAKE_BINARY_DIR}/tmglib.o)
set(entries dlatms_ dlatmr_ dlaran_)
list(TRANSFORM entries PREPEND --undefined= OUTPUT_VARIABLE pull_entries)
list(TRANSFORM entries PREPEND --keep-global-symbol= OUTPUT_VARIABLE keep_entries)
add_custom_command(
  OUTPUT ${sealed_tmglib}
  COMMAND ld --relocatable ${pull_entries} --wrap=dlarnv_ --wrap=xerbla_ ${TMGLIB_ARCHIVE}
          ${REFERENCE_BLAS_ARCHIVE} -o ${sealed_tmglib}
  COMMAND objcopy ${keep_entries} ${sealed_tmglib}
  DEPENDS ${TMGLIB_ARCHIVE} ${REFERENCE_BLAS_ARCHIVE})
target_sources(examples PRIVATE ${sealed_tmglib})
