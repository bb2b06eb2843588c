package paymentcsv

import "testing"

func TestRealisticTitleIsAcceptedUnlessItContradictsTheRows(t *testing.T) {
	const table = majorHeader + rowStart + "1234.50,a\n" + rowStart + "80.00,b\n"
	for expected, titles := range map[string][]string{
		"rows 123450 a;8000 b;": {
			"Company,Records\nAcme,2", "2 payments with a total of 1314.50", "Company,Total\n,USD\nAcme,1314.50", "Payroll 2027 total: 1314.50",
			"Batch 17 total: 1314.50", "Sort code,Account number\n20-10-28,12345678", "Barclays 20-10-28 12345678", "Customer no. 20281104",
			"Type,Payments\nCompany ID,4711", "Company,Payment date\nAcme,2026-01-08\nCurrency,USD", "Week 53 totals", "Run date: 01/08/27", "Week ending 01/08/27",
			"Tax year 06/04/26 - 05/04/27", "Department 40 totals", "Lump sum payments batch 17", "Company,Total\nAcme,1314.50\nAccount,4711", "Pay on receipt",
			"Company,Total\nAcme,-1314.50", "Company   Count   Total\n-------   -----   -----\nAcme      2       1314.50", "Company;Total\nAcme;1314,50",
			"Account,4711,Total,1314.50", "Payroll totals\nQ1 2027", "Payroll totals\nJan 2027", "Company,Count\nAcme,2 payments", "Company,Total\nAcme,\"US$1,314.50\"",
			"Total: 1314.50\nAccount: 4711", "TotalEnergies SE\n92400 Courbevoie",
			"Payment date,2027-01-05\nAccount,4711", "Total,1314.50\n4711,Acme", "TotalEnergies SE\n2027", "Sort code: 20-10-28", "Period 01/12/26 - 31/12/26",
			"Our grand total this month comes to 1,314.50", "1314.50 is the total", "Acme 7,Total\nLondon,1314.50", "Version 1.2.28",
			"TotalEnergies payroll 2027", "TotalEnergies SE supplier payments 2026", "TotalEnergies payroll 01/2027", "TotalEnergies payroll Q1 2027",
			"TotalEnergies payroll week 2", "TotalEnergies payroll run 17", "TotalEnergies payroll - January 2027", "TotalEnergies, January 2027",
			"TotalEnergies: payroll", "TotalEnergies Marketing UK Ltd,Payroll,January 2027", "Total Wine & More payroll January 2027", "Total Wine & More",
			"Total Quality Logistics, LLC", "Total Fitness (UK) Ltd", "Total Rewards payout 2026", "Total Rewards FY2027", "Total Rewards Q4 2026 bonus",
			"SumUp payouts 2027", "SumUp payouts week 1 2027", "Sum Up Ltd payroll 2026/27", "Count Basie Center payroll 2027", "CountPlus Ltd payroll 2027",
			"Orange County payroll 2027", "Summit Health payroll 2027", "Payroll for TotalEnergies 2027", "Payroll for TotalEnergies January 2027",
			"Customer: TotalEnergies SE", "Customer: TotalEnergies SE, Account: 4711", "Company,TotalEnergies,Period,1", "Lump sum payments January 2027",
			"Payroll January 2027", "Payments 2027", "2027 payments, total 1314.50", "Supplier payments: January 2027", "Date: January 2027",
			"Date: Friday, January 8, 2027", "Date: 2027-01-08", "Date: 8 Jan 2027", "Date: 08-Jan-27", "Date:,2027-01-05,Page:,1",
			"Date range: 2026-12-01 to 2026-12-31", "Print date: 08/01/27", "Created 2027-01-09T01:00:00Z", "Due date: net 30", "Up to date 17",
			"Company,Record count,Control total\nAcme,2,1314.50", "Total,Count\n1314.50,2", "Company,Payments,Total amount\nAcme,2,\"1,314.50\"",
			"Batch,Date,Total\nP1,2020-01-05,1314.50", "Payment date,Company\n2027-01-05,Acme", "Currency,Total\nUSD,1314.50",
			"Total Payments Ltd,London\n12 Main Street,EC1", "Payroll totals\nJanuary 2027", "Payments: 2, Total: 1314.50",
			"2 payments, total 1314.50", "2 payments totalling 1,314.50", "Payments: 1314.50", "Total for January 2027 USD 1314.50", "Total amount 2027: 1314.50",
			"Payroll total for January 2027", "Payroll total for January 2027 1314.50", "Employees: 14", "Account number: 12345678, Sort code: 20-00-00",
			"Payments\n20260108", "Invoice 20281104",
			"Account 12345678 total: 1314.50", "Cost centre 4711 total: 1314.50", "Payroll no. 12 total 1314.50", "Account 4711 total USD 1314.50",
			"Period from 01/01/26 to 31/01/28", "USD 1314.50,Total", "1314.50,Total,USD", "Description,Payments\nJanuary payroll run,2",
			"No. of payments: 2", "Page 1 of 3", "Invoice No. 12 of 2026",
		},
		"can mean a future date": {
			"Payments\n20280215", "Pay invoice 15/02/28", "Salaries due 15-02-28", "Payroll no. 12, 15/02/28",
			"Ausführung 15.02.27", "Salaries,15-Feb-27", "Release 20270215", "Execute 01/02/27",
			"Date,15-Feb-28", "Date: 15/02/28", "Date: 20280215", "Date of payment: Feb. 15, 2028", "Date: 15 Feb, 2028", "Date: 15. February 2028",
			"Date: 15. 2. 2028", "Due date: 2028-02-15T09:00:00Z", "Execute 2028-02-15T09:00:00Z", "Effective date: 2/15/28", "Pay on 15/02/28",
			"Company,Payment date\nAcme,15/02/28", "Company,Date\nAcme,15/02/28",
		},
		"cannot be read": {
			"Payment date:\nnext Friday", "Pay on 15 February",
			"Date of payment: soon", "Company,Payment date\nAcme,next Friday",
		},
		"the title states": {
			"Total USD\n2000", "Total\n2026", "Sum of amount_major\n2040", "Sum of amount_major\n2026", "USD 3600.00,Total", "3600.00 USD,Total", "3600.00,Total,USD",
			"Batch 3600 total", "Batch 3600 total, count 2", "Description,Payments\nJanuary payroll run,5", "Description,Payments\nSalary account,5",
			"Account 12345678 total: 1400.00", "Account 3600 total", "Account 3600 total, count 2", "Type,Payments\nSalary,5", "Total\n20260108",
			"3600.00,Grand total", "3600.00,Total amount", "Account 3600 total 2 payments",
			"Company,Transactions,Amount\nAcme,3,1400.00", "Company,Records\nAcme,3", "USD 1400 total (2 payments)", "3 payments with a total of 1314.50",
			"Company,Total\n,USD\nAcme,1400.00",
			"Company,Total\nAcme,-1400.00", "Company,Total\nAcme,\"US$1,400.00\"", "Company,Total\nAcme,1400.00 DR", "Company,Count\nAcme,3 payments",
			"Company,Total\n-------,-----\nAcme,1400.00", "Company   Count   Total\nAcme      3       1400.00", "Company,Total,Address 1\nAcme,1400.00,Main Street",
			"Acme,1400.00,Total", "Total\n(1400.00)", "Total\n+1400.00", "Total\n¥1400", "Total\nFr. 1400.00", "Total\n1400.00 usd", "Company,Total\nAcme,=\"1400.00\"",
			"Company;Total\nAcme;1400,00", "Currency,Total\nUSD,1314.50\nEUR,7.00", "Company,Total\nAcme,2050", "Batch 17 total: 1400.00", "Company,Total\nAcme,about 1400 dollars",
			"Our total this month comes to 1400", "1400 in total", "USD 1400 total, count 2", "Payroll sum for the staff 1400", "Acme 7,Total\nLondon,1400",
			"Company,Total of all salaries\nAcme,1400", "Acme,the total we owe - staff,1400", "3 rows in total",
			"Company,Record count,Control total,\nAcme,3,1400.00,\n,,,", "Company,Record count,Control total\nAcme,3,1314.50",
			"Batch,Date,Total\nP1,2020-01-05,1400.00", "Company,Payments,Total amount\nAcme,3,1314.50", "Company,Total\n,\nAcme,1400",
			"Currency,Total\nEUR,1314.50", "Total\n1400.00", "Payroll total for January 1400", "Payroll total for January 2027 1400",
			"Payments: 3, Total: 1314.50", "Payments: 3", "3 payments, total 1314.50", "2 payments totalling 1,400.00", "Total amount 2050 Count 2",
			"Total payroll 2050 USD", "Total staff salaries 2050", "Total salaries paid 2027", "TotalEnergies payroll 2027, total 1400.00",
			"TotalEnergies payroll 2027: 1400.00", "TotalEnergies payroll 1400", "TotalEnergies payroll week 2: 1400.00", "TotalSalaries: 1400",
			"Total salaries,1400", "Total wages (USD),1400", "Total wages Q1 1400", "Total wages & salaries 1,400.00", "Total: 1400",
		},
		"has no number": {
			"Company,Count,Total\nAcme,2,#REF!", "Total salaries: n/a", "Total salaries,#REF!", "Company,Total\nAcme,#REF!",
		},
	} {
		for _, title := range titles {
			for _, lines := range listTitleVariants(title) {
				checkReadCases(t, []readCase{{lines + table, Options{}, expected}})
			}
		}
	}
}
