#pragma once

#include <string>
#include <vector>

namespace farsolve::diagnostics {

// Those of this machine that fall short of docs/deploy.md, as "name = value". Blocks.
std::vector<std::string> poor_tcp_settings();

}  // namespace farsolve::diagnostics
