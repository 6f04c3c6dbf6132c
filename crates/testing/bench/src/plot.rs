//! The timeline as an SVG: waits above, throughput below. The scale of waits is the same in every plot,
//! so that two systems can be compared by eye.

use crate::report::{Report, TICK, Tick};

const LEFT: f64 = 70.0;
const RIGHT: f64 = 880.0;
const WAITS: Panel = Panel { bottom: 320.0, top: 75.0 };
const RATE: Panel = Panel { bottom: 470.0, top: 360.0 };
const DECADES: [&str; 8] = ["10 µs", "100 µs", "1 ms", "10 ms", "100 ms", "1 s", "10 s", "100 s"];
const POINTS_MAX: usize = 800;
const LABEL_LENGTH_MAX: usize = 40;
const RED: &str = "#c8402f";
const BLUE: &str = "#2563a8";
const GREEN: &str = "#2c7d57";

struct Panel {
    bottom: f64,
    top: f64,
}

impl Panel {
    fn y(&self, share: f64) -> f64 {
        between(self.bottom, self.top, share)
    }
}

struct Canvas {
    seconds: f64,
    elements: Vec<String>,
}

impl Report {
    pub fn plot(&self, title: Option<&str>) -> String {
        let ticks_per_point = self.timeline.len().div_ceil(POINTS_MAX).max(1);
        let step = TICK.as_secs_f64() * ticks_per_point as f64;
        let seconds = self.seconds().max(TICK.as_secs_f64() * self.timeline.len().max(1) as f64);
        let points = |value: &dyn Fn(&[Tick]) -> Option<f64>| -> Vec<(f64, f64)> {
            let groups = self.timeline.chunks(ticks_per_point).enumerate();
            groups.filter_map(|(index, ticks)| Some(((index as f64 + 0.5) * step, value(ticks)?))).collect()
        };
        let sum = |ticks: &[Tick], field: fn(&Tick) -> u64| ticks.iter().map(field).sum::<u64>() as f64;
        let longest = points(&|ticks| {
            ticks.iter().filter(|tick| tick.due > 0).map(|tick| tick.wait_max_us).max().map(|us| us as f64)
        });
        let mean = points(&|ticks| {
            let due = sum(ticks, |tick| tick.due);
            (due > 0.0).then(|| sum(ticks, |tick| tick.wait_total_us) / due)
        });
        let rate =
            points(&|ticks| Some(sum(ticks, |tick| tick.ios) / TICK.as_secs_f64() / ticks.len() as f64));

        let mut canvas = Canvas { seconds, elements: Vec::new() };
        let heading = title.map_or(self.load.clone(), |title| format!("{title}: {}", self.load));
        canvas.text(LEFT, 24.0, r#"font-size="16" font-weight="bold""#, &heading);
        canvas.text(LEFT, 43.0, "", &self.verdict());
        canvas.time_axis();
        canvas.waits(&longest, &mean);
        canvas.rate(&rate);
        for (index, mark) in self.marks.iter().enumerate() {
            canvas.mark(mark.unix - self.started_unix, index, &mark.label);
        }
        format!(
            "<svg xmlns=\"http://www.w3.org/2000/svg\" width=\"900\" height=\"505\" viewBox=\"0 0 900 505\" \
             font-family=\"sans-serif\" font-size=\"12\" fill=\"#333\">\n\
             <rect width=\"900\" height=\"505\" fill=\"white\"/>\n{}\n</svg>\n",
            canvas.elements.join("\n")
        )
    }

    fn verdict(&self) -> String {
        let tail = |phase: &crate::Phase| phase.durable_write.summary().p999_ms;
        match (&self.void, &self.after) {
            (Some(why), _) => format!("VOID: {why}"),
            (None, Some(after)) if after.durable_write.count() > 0 => format!(
                "Durable-write p99.9: {:.1} ms before, {:.1} ms after. \
                 Disks that waited over 1 s after: {} of {}.",
                tail(&self.before),
                tail(after),
                after.disks_over_1s,
                self.disks
            ),
            (None, _) => format!("{:.0} I/Os a second", self.before.ios_per_second),
        }
    }
}

impl Canvas {
    fn x(&self, seconds: f64) -> f64 {
        between(LEFT, RIGHT, seconds / self.seconds)
    }

    fn time_axis(&mut self) {
        let step = round_up(self.seconds / 12.0);
        for index in 0..=(self.seconds / step + 1e-6) as u32 {
            let seconds = (f64::from(index) * step * 1e3).round() / 1e3;
            let x = self.x(seconds);
            for Panel { bottom, top } in [WAITS, RATE] {
                self.line(&[(x, bottom), (x, top)], r##"stroke="#eee""##);
            }
            self.text(x, RATE.bottom + 18.0, r#"text-anchor="middle""#, &format!("{seconds} s"));
        }
    }

    fn waits(&mut self, longest_us: &[(f64, f64)], mean_us: &[(f64, f64)]) {
        let y = |us: f64| WAITS.y((us / 10.0).log10() / (DECADES.len() - 1) as f64);
        for (power, label) in (1..).zip(DECADES) {
            self.level(y(10f64.powi(power)), label);
        }
        self.text(LEFT, WAITS.top - 8.0, "", "Wait, by when the request fell due");
        for (points, colour, name, x) in [(mean_us, BLUE, "mean", 770.0), (longest_us, RED, "longest", 825.0)]
        {
            self.series(points, colour, y);
            self.text(x, WAITS.top - 8.0, &format!(r#"fill="{colour}" font-weight="bold""#), name);
        }
    }

    fn rate(&mut self, points: &[(f64, f64)]) {
        let top = 2.0 * round_up(points.iter().map(|point| point.1 / 2.0).fold(1.0, f64::max));
        for share in [0.0, 0.5, 1.0] {
            self.level(RATE.y(share), &format!("{}", top * share));
        }
        self.text(LEFT, RATE.top - 8.0, "", "Reads and writes answered a second");
        self.series(points, GREEN, |rate| RATE.y(rate / top));
    }

    fn mark(&mut self, seconds: f64, index: usize, label: &str) {
        let x = self.x(seconds);
        for Panel { bottom, top } in [WAITS, RATE] {
            self.line(&[(x, bottom), (x, top)], r##"stroke="#333" stroke-dasharray="4 3""##);
        }
        let mut label: String = label.chars().take(LABEL_LENGTH_MAX + 1).collect();
        if label.chars().count() > LABEL_LENGTH_MAX {
            label.pop();
            label.push('…');
        }
        let (x, anchor) = if seconds < self.seconds / 3.0 { (x + 5.0, "start") } else { (x - 5.0, "end") };
        let y = WAITS.bottom - 6.0 - 14.0 * (index % 4) as f64;
        self.text(x, y, &format!(r#"text-anchor="{anchor}""#), &label);
    }

    fn level(&mut self, y: f64, label: &str) {
        self.line(&[(LEFT, y), (RIGHT, y)], r##"stroke="#ddd""##);
        self.text(LEFT - 8.0, y + 4.0, r#"text-anchor="end""#, label);
    }

    fn series(&mut self, points: &[(f64, f64)], colour: &str, y: impl Fn(f64) -> f64) {
        let points: Vec<_> = points.iter().map(|(seconds, value)| (self.x(*seconds), y(*value))).collect();
        self.line(&points, &format!(r#"stroke="{colour}" stroke-width="1.2" stroke-linejoin="round""#));
    }

    fn line(&mut self, points: &[(f64, f64)], style: &str) {
        let points: Vec<_> = points.iter().map(|(x, y)| format!("{x:.1},{y:.1}")).collect();
        self.elements.push(format!(r#"<polyline fill="none" {style} points="{}"/>"#, points.join(" ")));
    }

    fn text(&mut self, x: f64, y: f64, style: &str, text: &str) {
        let text = text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
        self.elements.push(format!(r#"<text x="{x:.1}" y="{y:.1}" {style}>{text}</text>"#));
    }
}

fn between(from: f64, to: f64, share: f64) -> f64 {
    from + (to - from) * share.clamp(0.0, 1.0)
}

/// To 1, 2 or 5 times a power of ten.
fn round_up(value: f64) -> f64 {
    let power = 10f64.powf(value.log10().floor());
    [1.0, 2.0, 5.0]
        .into_iter()
        .map(|factor| factor * power)
        .find(|round| *round >= value)
        .unwrap_or(10.0 * power)
}
