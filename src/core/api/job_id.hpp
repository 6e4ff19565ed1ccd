#pragma once

#include <string>

// Every user has ids of their own. Inside the service a job's id is "OWNER/ID", so that the job table and the
// store keep users apart without knowing of them. The first admin's ids have no prefix.
namespace farsolve {

inline constexpr char kFirstAdmin[] = "admin";

inline std::string owner_of(const std::string& job_id) {
  const auto slash = job_id.find('/');
  return slash == job_id.npos ? kFirstAdmin : job_id.substr(0, slash);
}

// What its owner calls it.
inline std::string own_id(const std::string& job_id) { return job_id.substr(job_id.find('/') + 1); }

inline std::string scoped_id(const std::string& owner, const std::string& id) {
  return owner == kFirstAdmin ? id : owner + "/" + id;
}

}  // namespace farsolve
