#pragma once

namespace farsolve {

// Fills a protobuf message's repeated field.
template <class Field, class Range>
void assign(Field* field, const Range& values) {
  field->Assign(values.begin(), values.end());
}

}  // namespace farsolve
