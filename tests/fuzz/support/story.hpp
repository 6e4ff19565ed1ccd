#pragma once

#include <map>
#include <vector>

#include "tests/fuzz/support/input.hpp"
#include "tests/unit/node/cluster.hpp"

// Most of what a node is told makes sense only at one moment of a job. So these targets let a simulated
// cluster live through a story, and tamper with a few of the things that are said in it.
namespace farsolve::fuzz {

// Picks the victims: the so-manyth occurrence of some kind of message or record.
class Trigger {
 public:
  // Counts an occurrence. If it is a victim, returns the choices for tampering with it.
  Choices* sees(const std::string& kind);

  // After a run without victims, chooses some for the next.
  Trigger aimed(Choices& choices) const;
  void begin(world::World& world) { clock_ = &world; }
  // Whether the victims are done with, or the story has gone so far astray that the others do not come.
  bool is_over() const;

 private:
  std::map<std::string, Index> seen_;
  std::map<std::pair<std::string, Index>, std::string> victims_;
  std::string chosen_;
  std::unique_ptr<Choices> choices_;
  world::World* clock_ = nullptr;
  std::optional<Instant> struck_at_;
  bool aimed_ = false;
};

// Submits "job" to a cluster with one worker a site.
void run_until_there_are_snapshots(node::Cluster& cluster);

// A story is too dear to be told for the few victims of a short input. Numbers are read from an input's end.
std::string padded_in_front(std::string_view input);

// Is called in a fiber as the story begins, and may wait for ever.
using Meddler = std::function<void(node::Cluster&, Trigger&)>;

void meddle_in_a_story(std::string_view input, const Meddler& meddler);

}  // namespace farsolve::fuzz
