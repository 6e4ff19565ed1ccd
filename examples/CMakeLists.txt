cmake_minimum_required(VERSION 3.17)
project(circle LANGUAGES CXX)

find_package(farsolve REQUIRED)
find_package(Threads REQUIRED)
add_executable(circle circle.cpp)
target_link_libraries(circle PRIVATE farsolve::farsolve Threads::Threads)
