// SHA-256 as in FIPS 180-4, section 6.2, for several messages at once.

#include "core/digest_lanes.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

#ifdef __x86_64__
#include <cpuid.h>
#include <immintrin.h>
#endif

namespace farsolve {
namespace {

// Of each buffer at a time, so that those of all lanes stay in the cache.
constexpr std::size_t kPiece = 16 * 1024;

std::vector<DigestAndWaypoints> one_by_one(std::span<const std::string_view> buffers,
                                           const OnHashed& on_hashed) {
  std::vector<DigestAndWaypoints> digests;
  for (const std::string_view bytes : buffers) {
    RunningDigest digest;
    for (std::size_t at = 0; at < bytes.size(); at += kDigestLanes * kPiece) {
      const std::string_view piece = bytes.substr(at, kDigestLanes * kPiece);
      digest.add(piece);
      if (on_hashed) on_hashed(digests.size(), piece);
    }
    digests.push_back({digest.finish()});
  }
  return digests;
}

#ifdef __x86_64__

using Word = std::uint32_t;
constexpr std::size_t kBlock = 64;

// The first 32 bits of the fractional part of that root of each of the first primes.
template <std::size_t kCount, int kRoot>
constexpr std::array<Word, kCount> roots_of_primes() {
  __extension__ using Wide = unsigned __int128;
  const auto power = [](Wide x) { return kRoot == 2 ? x * x : x * x * x; };
  std::array<Word, kCount> roots{};
  for (Word number = 2, found = 0; found < kCount; ++number) {
    Word divisor = 2;
    while (number % divisor != 0) ++divisor;
    if (divisor != number) continue;
    Wide root = 0;
    for (Wide bit = Wide(1) << 36; bit > 0; bit /= 2)
      root += power(root + bit) <= Wide(number) << 32 * kRoot ? bit : 0;
    roots[found++] = Word(root);
  }
  return roots;
}
alignas(16) constexpr auto kRoundConstants = roots_of_primes<64, 3>();

using State = std::array<Word, 8>;
constexpr std::size_t kWaypoints = kDigestLanes - 1, kLeastWithWaypoints = 256 * 1024;

// Of each leg but the last, which has the rest. It is odd, so that the legs fall into different sets of the
// cache.
std::size_t blocks_per_leg(std::size_t size) { return (size / kBlock / kDigestLanes - 1) | 1; }

// The chain through a message, or through a leg of one.
class Message {
 public:
  // `bytes` end a message of `whole_size`. Without that they are whole blocks, and more follow.
  Message(std::string_view bytes, std::optional<std::size_t> whole_size)
      : next(bytes.data()), blocks(bytes.size() / kBlock), unseen(bytes) {
    if (!whole_size) return;
    end_blocks_ = bytes.size() % kBlock < 56 ? 1 : 2;
    end_[bytes.substr(blocks * kBlock).copy(end_.data(), kBlock)] = char(0x80);
    const std::uint64_t bits = __builtin_bswap64(8 * *whole_size);
    std::memcpy(&end_[end_blocks_ * kBlock - sizeof bits], &bits, sizeof bits);
  }

  // These two come before the first advance().
  void note_waypoints() {
    if (unseen.size() < kLeastWithWaypoints) return;
    leg_ = blocks_per_leg(unseen.size());
    later_blocks_ = blocks - leg_, blocks = leg_;
  }
  void start_at(std::string_view waypoint) {
    std::memcpy(state.data(), waypoint.data(), sizeof state);
    for (Word& word : state) word = __builtin_bswap32(word);
  }

  // After that, it is finished if no blocks are left.
  void advance(std::size_t done) {
    next += done * kBlock, blocks -= done;
    if (blocks > 0) return;
    if (later_blocks_ == 0) return next = end_.data(), std::swap(blocks, end_blocks_);
    waypoints += digest();
    blocks = waypoints.size() < kWaypoints * sizeof state ? leg_ : later_blocks_;
    later_blocks_ -= blocks;
  }
  Digest digest() const {
    Digest bytes;
    for (const Word word : state) {
      for (int shift = 24; shift >= 0; shift -= 8) bytes += char(word >> shift);
    }
    return bytes;
  }

  State state = roots_of_primes<8, 2>();
  const char* next;
  std::size_t blocks;       // that lie end to end from there, up to the next waypoint
  std::string_view unseen;  // by on_hashed
  std::string waypoints;

 private:
  std::array<char, 2 * kBlock> end_ = {};  // the last bytes, and the padding
  std::size_t end_blocks_ = 0, leg_ = 0, later_blocks_ = 0;
};

#define WIDE gnu::target("avx512f,avx512bw")
using Lanes = Word __attribute__((vector_size(4 * kDigestLanes)));

[[WIDE, gnu::always_inline]] inline Lanes rotated(Lanes x, int bits) { return x >> bits | x << (32 - bits); }

// Or the compiler would add the terms that are ready last first.
[[WIDE, gnu::always_inline]] inline Lanes settled(Lanes sum) {
  asm("" : "+v"(sum));
  return sum;
}

// Bit by bit, the function of three bits that has this truth table.
constexpr int kParity = 0x96, kChoice = 0xca, kMajority = 0xe8;
template <int kTable>
[[WIDE, gnu::always_inline]] inline Lanes logic(Lanes x, Lanes y, Lanes z) {
  return Lanes(_mm512_ternarylogic_epi32(__m512i(x), __m512i(y), __m512i(z), kTable));
}

// Afterwards w[t] has word t of each lane's block. Four perfect shuffles transpose 16 x 16.
[[WIDE, gnu::always_inline]] inline void load_blocks(const char* const* from, std::size_t at, Lanes* w) {
  constexpr Lanes kLow = {0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23};
  const __m512i swap = _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203);
#pragma GCC unroll 16
  for (int i = 0; i < 16; ++i) {
    __builtin_prefetch(from[i] + at + 4 * kBlock);
    w[i] = Lanes(_mm512_shuffle_epi8(_mm512_loadu_si512(from[i] + at), swap));
  }
#pragma GCC unroll 4
  for (int shuffle = 0; shuffle < 4; ++shuffle) {
    Lanes mixed[16];
#pragma GCC unroll 16
    for (int i = 0; i < 16; ++i) {
      mixed[i] = Lanes(
          _mm512_permutex2var_epi32(__m512i(w[i / 2]), __m512i(kLow + i % 2 * 8), __m512i(w[i / 2 + 8])));
    }
#pragma GCC unroll 16
    for (int i = 0; i < 16; ++i) w[i] = mixed[i];
  }
}

// Lanes without a message repeat the first.
[[WIDE]] void compress_in_lanes(std::span<Message* const> messages, std::size_t blocks) {
  const char* from[kDigestLanes];
  Lanes state[8];
  for (std::size_t lane = 0; lane < kDigestLanes; ++lane) {
    const Message& message = *messages[lane < messages.size() ? lane : 0];
    from[lane] = message.next;
    for (int i = 0; i < 8; ++i) state[i][lane] = message.state[i];
  }
  for (std::size_t at = 0; at < blocks * kBlock; at += kBlock) {
    Lanes w[16];
    load_blocks(from, at, w);
    auto [a, b, c, d, e, f, g, h] = state;
#pragma GCC unroll 64
    for (int t = 0; t < 64; ++t) {
      if (t >= 16) {
        const Lanes x = w[(t - 15) % 16], y = w[(t - 2) % 16];
        w[t % 16] += logic<kParity>(rotated(x, 7), rotated(x, 18), x >> 3) + w[(t - 7) % 16] +
                     logic<kParity>(rotated(y, 17), rotated(y, 19), y >> 10);
      }
      const Lanes early = settled(settled(w[t % 16] + kRoundConstants[t]) + h);
      const Lanes t1 = settled(settled(early + logic<kChoice>(e, f, g)) +
                               logic<kParity>(rotated(e, 6), rotated(e, 11), rotated(e, 25)));
      const Lanes t2 =
          settled(logic<kParity>(rotated(a, 2), rotated(a, 13), rotated(a, 22)) + logic<kMajority>(a, b, c));
      h = g, g = f, f = e, e = d + t1, d = c, c = b, b = a, a = t1 + t2;
    }
    state[0] += a, state[1] += b, state[2] += c, state[3] += d;
    state[4] += e, state[5] += f, state[6] += g, state[7] += h;
  }
  for (std::size_t lane = 0; lane < messages.size(); ++lane) {
    for (int i = 0; i < 8; ++i) messages[lane]->state[i] = state[i][lane];
  }
}
#undef WIDE

// With the processor's own instructions for SHA-256, which overlap only if they belong to different messages.
template <int kCount>
[[gnu::target("sha,sse4.1")]] void compress_in_turns(std::span<Message* const> messages, std::size_t blocks) {
  using Four = Word __attribute__((vector_size(16)));
  const __m128i swap = _mm_set_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203);
  Four abef[kCount], cdgh[kCount];
  for (int m = 0; m < kCount; ++m) {
    const auto [a, b, c, d, e, f, g, h] = messages[m]->state;
    abef[m] = Four{f, e, b, a}, cdgh[m] = Four{h, g, d, c};
  }
  for (std::size_t at = 0; at < blocks * kBlock; at += kBlock) {
    __m128i w[kCount][4], one[kCount], other[kCount];
#pragma GCC unroll 16
    for (int t = 0; t < 16; ++t) {
#pragma GCC unroll 4
      for (int m = 0; m < kCount; ++m) {
        __m128i& words = w[m][t % 4];
        if (t == 0) one[m] = __m128i(abef[m]), other[m] = __m128i(cdgh[m]);
        if (t < 4) {
          words = _mm_shuffle_epi8(_mm_loadu_si128((const __m128i*)(messages[m]->next + at) + t), swap);
        } else {
          const __m128i last = w[m][(t + 3) % 4], middle = _mm_alignr_epi8(last, w[m][(t + 2) % 4], 4);
          words = _mm_add_epi32(_mm_sha256msg1_epu32(words, w[m][(t + 1) % 4]), middle);
          words = _mm_sha256msg2_epu32(words, last);
        }
        const __m128i sum = _mm_add_epi32(words, _mm_load_si128((const __m128i*)&kRoundConstants[4 * t]));
        other[m] = _mm_sha256rnds2_epu32(other[m], one[m], sum);
        one[m] = _mm_sha256rnds2_epu32(one[m], other[m], _mm_srli_si128(sum, 8));
        if (t == 15) abef[m] += Four(one[m]), cdgh[m] += Four(other[m]);
      }
    }
  }
  for (int m = 0; m < kCount; ++m) {
    const Four x = abef[m], y = cdgh[m];
    messages[m]->state = {x[3], x[2], y[3], y[2], x[1], x[0], y[1], y[0]};
  }
}

struct Processor {
  Processor() {
    unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
    has_sha = __get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) && (ebx & bit_SHA) != 0;
  }

  bool has_lanes = __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512bw");
  bool has_sha;
};
const Processor kProcessor;

// All the lanes together take as long as so many messages by the other way.
constexpr std::size_t kLeastForLanes = 10, kLeastForLanesWithoutSha = 3;
constexpr std::array kInTurns = {compress_in_turns<1>, compress_in_turns<2>, compress_in_turns<3>};

void compress_some(std::span<Message* const> unfinished, const auto& show) {
  const bool in_lanes = kProcessor.has_lanes && (!kProcessor.has_sha || unfinished.size() >= kLeastForLanes);
  const std::size_t most = in_lanes ? kDigestLanes : unfinished.size() == 4 ? 2 : kInTurns.size();
  const auto some = unfinished.first(std::min(unfinished.size(), most));
  const std::size_t blocks = std::min(std::ranges::min(some, {}, &Message::blocks)->blocks, kPiece / kBlock);
  in_lanes ? compress_in_lanes(some, blocks) : kInTurns[some.size() - 1](some, blocks);
  for (Message* message : some) message->advance(blocks), show(*message, blocks * kBlock);
}

void run_to_their_ends(std::span<Message> messages, const OnHashed& on_hashed) {
  std::vector<Message*> unfinished;
  for (Message& message : messages) message.advance(0), unfinished.push_back(&message);
  const auto show = [&](Message& message, std::size_t size) {
    const std::string_view piece = message.unseen.substr(0, size);
    message.unseen.remove_prefix(piece.size());
    if (on_hashed && !piece.empty()) on_hashed(&message - messages.data(), piece);
  };
  while (!unfinished.empty()) {
    compress_some(unfinished, show);
    std::erase_if(unfinished, [](const Message* message) { return message->blocks == 0; });
  }
}

std::vector<DigestAndWaypoints> side_by_side(std::span<const std::string_view> buffers,
                                             const OnHashed& on_hashed) {
  std::vector<Message> messages;
  for (const std::string_view bytes : buffers) messages.emplace_back(bytes, bytes.size()).note_waypoints();
  run_to_their_ends(messages, on_hashed);
  std::vector<DigestAndWaypoints> digests;
  for (const Message& message : messages) digests.push_back({message.digest(), message.waypoints});
  return digests;
}

// Where the legs end, end to end.
std::string ends_of_legs(std::string_view bytes, std::string_view waypoints) {
  const std::size_t leg = blocks_per_leg(bytes.size()) * kBlock;
  std::vector<Message> legs;
  for (std::size_t i = 0; i < kWaypoints; ++i) legs.emplace_back(bytes.substr(i * leg, leg), std::nullopt);
  legs.emplace_back(bytes.substr(kWaypoints * leg), bytes.size());
  for (std::size_t i = 0; i < kWaypoints; ++i) legs[i + 1].start_at(waypoints.substr(i * sizeof(State)));
  run_to_their_ends(legs, {});
  std::string ends;
  for (const Message& ended : legs) ends += ended.digest();
  return ends;
}

#endif

}  // namespace

std::size_t digests_at_once() {
#ifdef __x86_64__
  if (kProcessor.has_lanes || kProcessor.has_sha)
    return kProcessor.has_lanes ? kDigestLanes : kInTurns.size();
#endif
  return 1;
}

std::vector<DigestAndWaypoints> sha256_with_waypoints(std::span<const std::string_view> buffers,
                                                      const OnHashed& on_hashed) {
#ifdef __x86_64__
  if (kProcessor.has_sha || (kProcessor.has_lanes && buffers.size() >= kLeastForLanesWithoutSha))
    return side_by_side(buffers, on_hashed);
#endif
  return one_by_one(buffers, on_hashed);
}

std::vector<Digest> sha256_of_each(std::span<const std::string_view> buffers, const OnHashed& on_hashed) {
  std::vector<Digest> digests;
  for (auto& hashed : (buffers.size() == 1 ? one_by_one : sha256_with_waypoints)(buffers, on_hashed))
    digests.push_back(std::move(hashed.digest));
  return digests;
}

bool waypoints_prove([[maybe_unused]] std::string_view bytes,
                     [[maybe_unused]] const DigestAndWaypoints& claimed) {
#ifdef __x86_64__
  if (digests_at_once() > 1 && bytes.size() >= kLeastWithWaypoints &&
      claimed.waypoints.size() == kWaypoints * sizeof(State))
    return ends_of_legs(bytes, claimed.waypoints) == claimed.waypoints + claimed.digest;
#endif
  return false;
}

}  // namespace farsolve
