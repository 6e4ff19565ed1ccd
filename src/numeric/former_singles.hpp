#pragma once

#include <span>

// Numbers that went through float32 lose their zero bits if they are then multiplied by a factor, or printed
// with eleven to sixteen digits. But they stay far nearer to float32's, times that factor, than chance
// allows.
namespace farsolve::numeric {

bool is_near_single(double magnitude);

// By which a good part of them have been multiplied since, or zero. The others may have all their digits.
// The magnitudes are different, and ascend.
double factor_of_former_singles(std::span<const double> magnitudes);

}  // namespace farsolve::numeric
