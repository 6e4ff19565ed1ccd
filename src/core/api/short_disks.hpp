#pragma once

namespace farsolve {

// The reason for a wait has these words, if neither a job's end nor an eviction would make enough room.
inline constexpr char kFilledByPins[] = "pinned matrices and results fill them";
// A stand-in's call that has not waited for room begins its message so.
inline constexpr char kNoRoomYet[] = "there is no room for A yet";

}  // namespace farsolve
