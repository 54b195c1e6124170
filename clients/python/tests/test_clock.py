from __future__ import annotations

import os
import unittest
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest import mock

from support import MS, HandClock, parse

from skewmon import Error, chrony
from skewmon._clock import LEAST_STEP, UNBOUNDED, Offsets, Ratchet, Reading
from skewmon._recorder import Recorder


def tracking(
    reference: str = "0A000001 (10.0.0.1)", stratum: int = 2, leap: str = "Normal"
) -> str:
    return f"""Reference ID    : {reference}
Stratum         : {stratum}
Ref time (UTC)  : Mon Sep 21 14:13:20 2026
System time     : 0.000250000 seconds slow of NTP time
Residual freq   : -0.000 ppm
Skew            : 0.000 ppm
Root delay      : 0.001000000 seconds
Root dispersion : 0.000250000 seconds
Leap status     : {leap}
"""


class ChronyTest(unittest.TestCase):
    def test_the_bound_is_offset_dispersion_and_half_the_delay(self) -> None:
        self.assertEqual(chrony.parse(tracking()), (-MS, MS))

    def test_an_unsettled_frequency_widens_the_bound(self) -> None:
        bounds = chrony.parse(tracking().replace("0.000 ppm", "400.000 ppm"))
        self.assertAlmostEqual((bounds or (0, 0))[1], 2_200_000, delta=1)

    def test_a_clock_with_no_source_has_no_bounds(self) -> None:
        self.assertIsNone(chrony.parse(tracking(leap="Not synchronised")))
        self.assertIsNone(chrony.parse(tracking(stratum=0)))
        self.assertIsNone(chrony.parse(tracking(stratum=11)))
        self.assertIsNone(chrony.parse(tracking(reference="7F7F0101 ()")))

    def test_offset_runs_chronyc_and_passes_on_its_complaint(self) -> None:
        with TemporaryDirectory() as folder, mock.patch.dict(os.environ, PATH=folder):
            chronyc = Path(folder, "chronyc")
            chronyc.write_text(f"#!/bin/sh\necho '{tracking()}'")
            chronyc.chmod(0o700)
            self.assertEqual(chrony.offset(), (-MS, MS))
            chronyc.write_text("#!/bin/sh\necho 506 Cannot talk to daemon; exit 1")
            with self.assertRaisesRegex(Error, "Cannot talk to daemon"):
                chrony.offset()

    def test_other_output_is_an_error(self) -> None:
        with self.assertRaisesRegex(ValueError, "System time"):
            chrony.parse("506 Cannot talk to daemon")


class OffsetsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.time = HandClock()
        self.source = mock.Mock(return_value=(-MS, 2 * MS))
        self.offsets = Offsets(self.source, self.time.clock)

    def reported(self) -> object:
        recorder = Recorder("a", 1000, self.time.clock, self.offsets)
        recorder.beat()
        return parse(recorder.oldest()[0])[0]["offset"]

    def test_bounds_widen_with_age_and_steps_until_read_again(self) -> None:
        self.time.elapsed, self.time.stepped = 5_000 * MS, -7_750_000
        self.assertEqual(self.reported(), [-9 * MS - LEAST_STEP, 10 * MS + LEAST_STEP])
        self.offsets.refresh()
        self.assertEqual(self.reported(), [-MS - LEAST_STEP, 2 * MS + LEAST_STEP])

    def test_an_unsynchronised_clock_is_reported_as_unbounded(self) -> None:
        self.source.return_value = chrony.parse(tracking(leap="Not synchronised"))
        self.offsets.refresh()
        self.assertEqual(self.reported(), [-UNBOUNDED, UNBOUNDED])

    def test_a_source_that_fails_leaves_no_old_bounds(self) -> None:
        self.source.side_effect = OSError("gone")
        with self.assertLogs("skewmon"):
            self.offsets.refresh()
        self.assertEqual(self.reported(), [-UNBOUNDED, UNBOUNDED])

    def test_preemption_between_the_clocks_is_not_a_step(self) -> None:
        preempted = Reading(wall=50 * MS, before=MS, after=50 * MS)
        self.assertEqual(preempted.step_since(Reading(0, 0, 0)), 0)


class RatchetTest(unittest.TestCase):
    def test_a_clock_that_goes_back_far_runs_on_at_once(self) -> None:
        ratchet = Ratchet(iter([5000 * MS, 3000 * MS, 3001 * MS]).__next__)
        readings = [ratchet.read() for _ in range(3)]
        self.assertEqual(readings, [5000 * MS, 5000 * MS + 1, 5001 * MS])

    def test_one_early_reading_adds_no_time(self) -> None:
        ratchet = Ratchet(iter([5 * MS, 4 * MS, 6 * MS]).__next__)
        readings = [ratchet.read() for _ in range(3)]
        self.assertEqual(readings, [5 * MS, 5 * MS + 1, 6 * MS])
