#pragma once

#include "job/protocol/hold_points.hpp"
#include "job/protocol/timeline.hpp"
#include "job/worker/low_rank/factors.hpp"
#include "job/worker/low_rank/panel_fetcher.hpp"

namespace farsolve::job::low_rank {

// Does the I/O for a worker's engine and slabs in one epoch: it fetches what they lack, runs their
// arithmetic, and serves panels to the others. Calls wait in a fiber, and throw Failure.
class TeamMember {
 public:
  // Some tiles of one strip of the matrix that the team factors.
  using FetchTiles = std::function<std::vector<Buffer>(Index strip, const std::vector<Index>& columns)>;

  TeamMember(const Services& services, Peers& peers, Factors& factors, Timeline& timeline,
             const wire::StartTeam& plan, std::string job_id, FetchTiles fetch_strip);
  ~TeamMember();

  const Team& team() const { return team_; }
  With<wire::PanelSize> serve(const wire::GetPanel& request);
  // Until it has finished its columns, or for so long.
  void await_own_panels(Seconds longest);
  // From wherever it is, without keeping it.
  Panel get_panel(Index step);
  Buffer sweep(const wire::SweepSlab& request, const Buffer& payload);
  bool is_negative(const wire::GetSign& request);
  void report(const wire::Poll& request, Seconds interval, wire::PollReply& poll_reply);
  // Drops all that later load cases do not need.
  void keep_only_slabs();

 private:
  void check_holdings() const;
  void spawn(std::function<void()> body);
  void await_room(Bytes more = 0);
  void fetch_tiles(const std::vector<Index>& columns);
  void fetch_multipliers();
  void compute();
  void begin_filling(Index slab);
  const Slab& await_slab(Index number, PanelDigest expected);
  void keep(Panel panel);
  // The whole panel, or some of its multipliers from a band on.
  Buffer fetch(Index step, std::optional<Index> band, const std::vector<Source>& sources);
  std::optional<Buffer> restore(Index step);
  bool holds(const Slab& slab) const;
  bool will_have_panel(Index step) const;
  template <numeric::Scalar T>
  Buffer sweep(const Slab& slab, const wire::SweepSlab& request, const Buffer& payload);

  const Services& services_;
  Peers& peers_;
  Factors& factors_;
  Timeline& timeline_;
  const wire::StartTeam plan_;
  const std::string job_id_;
  const Tiling& tiling_ = *factors_.ring_tiling;
  Engine& engine_ = *factors_.engine;
  const Team team_;
  const FetchTiles fetch_strip_;
  std::set<Index> filling_;  // slabs
  std::vector<lu::WorkerSlot> worker_slots_;
  PanelFetcher fetcher_{peers_};
  std::vector<wire::PanelReport> reports_;  // of the panels that were finished here in this epoch
  Index own_columns_ = 0;
  Seconds computed_{};
  Index factor_below_ = std::min(tiling_.blocks(), held_step(job_id_));
  bool has_tiles_ = false;
  bool checkpoint_lost_ = false;
  bool told_of_shortage_ = false;
  Status status_;
  Signal changed_;
  Scope scope_{services_.runtime};
};

}  // namespace farsolve::job::low_rank
