#pragma once

#include "core/buffer.hpp"
#include "tests/fuzz/support/input.hpp"

// Changes that leave bytes well enough formed to get past the first line of a decoder.
namespace farsolve::fuzz {

// Changes, adds or removes one field of a protobuf message of any type, at any depth.
std::string tampered_message(const std::string& message, Choices& choices);

// Changes the length, or one aligned number.
std::string tampered_bytes(std::string bytes, Choices& choices);

// Changes one field of packed tiles' header, or else one number anywhere.
Buffer tampered_tiles(const Buffer& packed, Choices& choices);

}  // namespace farsolve::fuzz
