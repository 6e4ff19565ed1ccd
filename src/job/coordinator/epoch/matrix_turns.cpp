#include "job/coordinator/epoch/matrix_turns.hpp"

namespace farsolve::job {

std::shared_ptr<MatrixTurns::Ticket> MatrixTurns::wait(const pb::Job& job) {
  const auto line = lines_.try_emplace(control::name_of_entries(job.matrix())).first;
  const auto ticket = std::make_shared<Ticket>();
  if (control::may_share_passes(job) && job.attempts().empty()) ticket->passenger = job;
  line->second.push_back(ticket);
  const std::shared_ptr<Ticket> held(ticket.get(), [this, line, ticket](Ticket*) {
    line->second.remove(ticket);
    line->second.empty() ? void(lines_.erase(line)) : line->second.front()->changed.notify();
  });
  ticket->changed.wait([&] { return ticket->answer || line->second.front() == ticket; });
  require(!ticket->is_aboard, "passengers are set down before the turn ends");
  return ticket->answer ? ticket : held;
}

std::vector<std::shared_ptr<MatrixTurns::Ticket>> MatrixTurns::passengers_for(const pb::Job& job) const {
  const auto& line = lines_.at(control::name_of_entries(job.matrix()));
  std::vector<std::shared_ptr<Ticket>> waiting(std::next(line.begin()), line.end());
  std::erase_if(waiting, [](const auto& ticket) { return !ticket->passenger; });
  return waiting;
}

}  // namespace farsolve::job
