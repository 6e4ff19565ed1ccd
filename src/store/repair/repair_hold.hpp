#pragma once

#include "core/runtime/rpc.hpp"
#include "store/remote/inventory.hpp"

// Repair does not rebuild what the workers of a planned stop will bring back.
namespace farsolve::store {

// The sorted names of the nodes whose absence is planned. None if this worker cannot find out. Waits.
std::vector<std::string> ask_who_is_excused(Rpc& rpc);

// Takes the blocks that can wait for the `excused` out of `wanting`, and says whether there were any.
bool hold_off(std::vector<BlockId>& wanting, const Inventory& found, const std::vector<std::string>& excused,
              bool is_cache);

}  // namespace farsolve::store
