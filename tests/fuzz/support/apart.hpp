#pragma once

#include <functional>

namespace farsolve::fuzz {

// A node stops on purpose, at a require(), if what another node says contradicts what it knows. A client must
// never be able to make it.
enum class OnBrokenInvariant { pass, fail };

// Runs `body` in a child process, and brings its coverage back.
void run_apart(OnBrokenInvariant verdict, const std::function<void()>& body);

}  // namespace farsolve::fuzz
