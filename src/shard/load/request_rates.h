#pragma once

#include "protocol/load.pb.h"

namespace ridgeway {

// Exponentially decaying rates, or one sample's contribution to them.
struct RequestRates {
  double cpu = 0;  // In cores.
  double reads_per_second = 0;
  double writes_per_second = 0;

  void Add(const RequestRates& other) {
    cpu += other.cpu;
    reads_per_second += other.reads_per_second;
    writes_per_second += other.writes_per_second;
  }

  void Scale(double factor) {
    cpu *= factor;
    reads_per_second *= factor;
    writes_per_second *= factor;
  }

  void CopyTo(pb::HotKey& message) const {
    message.set_cpu(cpu);
    message.set_reads_per_second(reads_per_second);
    message.set_writes_per_second(writes_per_second);
  }
};

}  // namespace ridgeway
