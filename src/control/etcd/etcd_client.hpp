#pragma once

#include <memory>

#include "control/etcd/etcd_transport.hpp"
#include "control/etcd/key_value.hpp"
#include "core/config.hpp"
#include "core/runtime/runtime.hpp"

namespace farsolve::control {

// The real etcd, through the voters of `config`, those of its own site first. Connects when first used.
// Destroy it after its users and before the runtime.
std::unique_ptr<KeyValue> connect_to_etcd(Runtime& runtime, const NodeConfig& config);
// The same client over another transport, such as a simulated one.
std::unique_ptr<KeyValue> connect_to_etcd(std::unique_ptr<EtcdTransport> transport, const NodeConfig& config);

}  // namespace farsolve::control
