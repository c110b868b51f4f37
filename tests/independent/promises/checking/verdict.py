"""The result of checking one promise."""

from dataclasses import dataclass, field


@dataclass
class Verdict:
    """`evidence_count` counts the `evidence_unit`s that could have shown a violation."""

    evidence_count: int
    evidence_unit: str
    violations: list[str] = field(default_factory=list)
    inconclusive_reasons: list[str] = field(default_factory=list)
    # Misses of a time limit that the control shared. Only these do not fail the run.
    control_stalls: list[str] = field(default_factory=list)

    @property
    def status(self) -> str:
        if self.violations:
            return "VIOLATED"
        if self.inconclusive_reasons or not self.evidence_count:
            return "INCONCLUSIVE"
        return "host stalled" if self.control_stalls else "passed"
