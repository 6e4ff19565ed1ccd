#pragma once

#include <memory>
#include <optional>

#include "core/units.hpp"
#include "lab/descriptor.hpp"

namespace farsolve::lab {

// Few, large packets are what lets one machine carry gigabits between its sites.
inline constexpr Bytes kMtu = 60000;

struct LinkShape {
  Seconds delay{};
  double bytes_per_s = 1;
  // A packet that would wait longer than this for its turn under the cap is dropped, as by a full router.
  Seconds queue{};
  double loss = 0;  // the fraction of packets that are dropped at random
  bool cut = false;
};

struct LinkEnd {
  const Descriptor& network_namespace;
  std::string device;
};

// One direction between two sites: a cap, then a delay.
class Link {
 public:
  virtual ~Link() = default;
  virtual void reshape(const LinkShape& shape) = 0;
  virtual Bytes carried() const = 0;
  // The most that has waited for its turn since the link was last shaped, if the link can tell.
  virtual std::optional<Bytes> most_queued() const { return {}; }
};

struct LinkPair {
  std::unique_ptr<Link> forth, back;
};

// Each makes the two devices, and joins them.
LinkPair join_by_netem(const LinkEnd& near, const LinkEnd& far);
LinkPair join_in_user_space(const LinkEnd& near, const LinkEnd& far);

bool kernel_has_netem();

}  // namespace farsolve::lab
