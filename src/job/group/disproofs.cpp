#include "job/group/disproofs.hpp"

#include <array>

#include "core/probe.hpp"
#include "core/repeated_field.hpp"

namespace farsolve::job {
namespace {

// The stored part is to blame if two workers find other entries in it. One that is alone must do so again.
constexpr Index kReadersThatConvict = 2, kEpochsThatConvict = 3;
constexpr Index kMostEpochs = 6;

}  // namespace

void Disproofs::note(const std::string& worker, Other what) {
  constexpr std::array kNames{"another x", "other scales", "another order of A", "other entries of A"};
  const char* const name = kNames.at(std::size_t(what));
  probe(fmt::format("proof.found {}", name));
  suspects_.insert(worker);
  may_have_spoilt_factors_ |= what != Other::argument;
  news_ = fmt::format("{} used {} in a product", worker, name);
}

void Disproofs::note_entries(const std::string& worker, Index part) {
  note(worker, Other::entries);
  parts_[part].readers.insert(worker);
  parts_[part].epochs.insert(epochs_);
}

void Disproofs::note_proved(Index part) {
  if (doubts(part)) parts_.at(part).has_sound_copy = true;
}

Disproofs::Ruling Disproofs::rule() {
  if (!news_) return {};
  const std::string cause = *std::exchange(news_, std::nullopt);
  Ruling ruling{std::exchange(may_have_spoilt_factors_, false)};
  has_voided_ |= ruling.voids_attempt;
  if (++epochs_ >= kMostEpochs) ruling.pause = "its products keep failing their proof: " + cause;
  for (const auto& [part, doubt] : parts_) {
    if (doubt.has_sound_copy ||
        (std::ssize(doubt.readers) < kReadersThatConvict && std::ssize(doubt.epochs) < kEpochsThatConvict))
      continue;
    ruling.convicted.push_back(part);
  }
  if (ruling.convicted.empty()) return ruling;
  probe("proof.convicted_matrix");
  ruling.failure = fmt::format(
      "the stored matrix is not the one that was sent: its part {} does not have the sender's checksum. Do "
      "not trust earlier answers from this copy",
      ruling.convicted[0]);
  // They have read what is there.
  for (const Index part : ruling.convicted) {
    for (const std::string& reader : parts_.at(part).readers) suspects_.erase(reader);
    parts_.erase(part);
  }
  return ruling;
}

void Disproofs::avoid_suspects(wire::StoredBlock& part) const {
  if (suspects_.empty()) return;
  std::vector<std::string> holders(part.holders().begin(), part.holders().end());
  const auto avoid = [&](const std::set<std::string>& workers) {
    const auto is_among_them = [&](const std::string& holder) { return workers.contains(holder); };
    if (!std::ranges::all_of(holders, is_among_them)) std::erase_if(holders, is_among_them);
  };
  if (doubts(part.index())) avoid(parts_.at(part.index()).readers);
  avoid(suspects_);
  assign(part.mutable_holders(), holders);
}

}  // namespace farsolve::job
