#include "node/saving/pin_terms.hpp"

#include <algorithm>
#include <map>

#include "core/digest.hpp"

namespace farsolve::node {
namespace {

// Further holders share the term of the nameless, which runs its time.
constexpr std::size_t kMostTerms = 256;
constexpr std::uint64_t kNameless = 0;

using Terms = std::map<std::uint64_t, double>;  // their ends, by holder

double longest(const Terms& terms) {
  double until_s = 0;
  for (const auto& [holder, end_s] : terms) until_s = std::max(until_s, end_s);
  return until_s;
}

Terms running_terms(const pb::Pin& pin, double now_s) {
  Terms terms;
  for (const pb::Pin::Term& term : pin.terms()) terms[term.holder()] = term.until_s();
  // An earlier release has noted only who they are.
  if (terms.empty()) {
    for (const std::uint64_t holder : pin.holders()) terms[holder] = pin.until_s();
  }
  const double added_s = std::max(0.0, pin.until_s() - longest(terms));
  for (auto& [holder, end_s] : terms) end_s = std::min(end_s + added_s, pin.until_s());
  std::erase_if(terms, [&](const auto& term) { return term.second <= now_s; });
  return terms;
}

void write(const Terms& terms, pb::Pin& pin) {
  pin.set_until_s(longest(terms));
  pin.clear_terms();
  for (const auto& [holder, end_s] : terms) {
    pb::Pin::Term& term = *pin.add_terms();
    term.set_holder(holder), term.set_until_s(end_s);
  }
}

}  // namespace

void note_own_term(pb::Pin& pin, double until_s, double now_s) {
  if (!pin.terms().empty()) return;
  until_s = pin.holders().empty() ? pin.until_s() : std::min(until_s, pin.until_s());
  if (until_s > now_s) extend_term(pin, {}, until_s, now_s);
}

void extend_term(pb::Pin& pin, const std::string& holder, double until_s, double now_s) {
  Terms terms = running_terms(pin, now_s);
  if (terms.empty() && pin.until_s() > until_s) terms[kNameless] = pin.until_s();  // the job's own `keep`
  const bool has_own = !holder.empty() && (terms.contains(checksum(holder)) || terms.size() < kMostTerms);
  double& end_s = terms[has_own ? checksum(holder) : kNameless];
  end_s = std::max(end_s, until_s);
  write(terms, pin);
}

void end_term(pb::Pin& pin, const std::string& holder, double now_s) {
  Terms terms = holder.empty() ? Terms() : running_terms(pin, now_s);
  terms.erase(checksum(holder));
  write(terms, pin);
}

}  // namespace farsolve::node
