file(GLOB numeric_sources CONFIGURE_DEPENDS numeric/*.cpp)
add_executable(numeric_bench ${numeric_sources})
target_link_libraries(numeric_bench PRIVATE numeric lu examples codec CLI11::CLI11)

add_executable(codec_bench codec/main.cpp)
target_link_libraries(codec_bench PRIVATE codec CLI11::CLI11)

add_executable(codec_tiles codec/tiles.cpp)
target_link_libraries(codec_tiles PRIVATE codec client CLI11::CLI11)

add_executable(ratios_bench codec/ratios/main.cpp)
target_link_libraries(ratios_bench PRIVATE codec client CLI11::CLI11)

add_executable(arrival_bench codec/arrival.cpp)
target_link_libraries(arrival_bench PRIVATE job client CLI11::CLI11)

add_executable(sender_bench codec/sender.cpp)
target_link_libraries(sender_bench PRIVATE client CLI11::CLI11)

add_executable(store_bench store/store_bench.cpp)
target_link_libraries(store_bench PRIVATE store net)

add_executable(transport_bench net/transport.cpp)
target_link_libraries(transport_bench PRIVATE net lab)

add_executable(forecast lu/forecast.cpp)
target_link_libraries(forecast PRIVATE lu)

add_executable(model_bench model/main.cpp)
target_link_libraries(model_bench PRIVATE scheduler)

# A peer, from Debian's libhmat-oss-dev, which nothing else needs.
find_library(hmat hmat)
if(hmat AND TARGET dam_model)
  add_executable(hmat_bench peers/hmat.cpp ../examples/models/dam.c)
  target_include_directories(hmat_bench PRIVATE ../clients/model ../clients/c)
  target_compile_options(hmat_bench PRIVATE "$<$<COMPILE_LANGUAGE:C>:$<TARGET_PROPERTY:dam_model,COMPILE_OPTIONS>>")
  target_link_libraries(hmat_bench PRIVATE numeric examples ${hmat})
endif()

if(TARGET farsolve_shared)
  add_executable(layouts_bench layouts/layouts.cpp)
  target_link_libraries(layouts_bench PRIVATE farsolve_shared)
  add_executable(blocks_bench layouts/blocks.cpp)
  target_link_libraries(blocks_bench PRIVATE farsolve_shared)
  add_executable(fortran_bench layouts/in_memory.f90)
  set_target_properties(fortran_bench PROPERTIES COMPILE_OPTIONS "-Wall;-Werror")
  target_include_directories(fortran_bench PRIVATE ${CMAKE_BINARY_DIR}/include/farsolve)
  target_link_libraries(fortran_bench PRIVATE farsolve_fortran farsolve_shared)
endif()
